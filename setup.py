"""The compiled modules. Everything else about the build is in pyproject.toml."""

from pathlib import Path

from setuptools import Extension, setup

setup(
    ext_modules=[
        Extension(
            ".".join(source.with_suffix("").parts[1:]),
            [str(source)],
            depends=["src/tessel/_common.h"],
        )
        for source in sorted(Path("src").rglob("*.c"))
    ]
)
