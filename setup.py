"""The compiled modules. Everything else about the build is in pyproject.toml."""

from pathlib import Path

from setuptools import Extension, setup

HEADERS = [str(header) for header in Path("src").rglob("*.h")]
PRELOAD = sorted(Path("src/tessel/intercept").glob("*.c"))
VERSIONS = "src/tessel/intercept/versions.h"

setup(
    ext_modules=[
        *(
            Extension(".".join(source.with_suffix("").parts[1:]), [str(source)], depends=HEADERS)
            for source in sorted(Path("src").rglob("*.c"))
            if source not in PRELOAD
        ),
        # Not a module: workers preload it. Its hooks get nulls that libc's headers rule out.
        Extension(
            "tessel._view",
            list(map(str, PRELOAD)),
            depends=HEADERS,
            libraries=["dl", "pthread", "rt"],
            extra_compile_args=["-O2", "-fno-delete-null-pointer-checks"],
            extra_link_args=["-Wl,-Bsymbolic", "-Wl,-z,now", f"-Wl,--version-script={VERSIONS}"],
        ),
    ]
)
