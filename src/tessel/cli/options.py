"""Options that several commands share."""

from pathlib import Path
from typing import Annotated, Any

import typer

from tessel.wire.cluster import ClusterError, SiteEtcd
from tessel.wire.sizes import parse_size


def _size(text: str) -> int:
    try:
        return parse_size(text)
    except ValueError as error:
        raise typer.BadParameter(str(error)) from None


def _size_option(meaning: str) -> Any:
    return typer.Option(parser=_size, metavar="SIZE", help=meaning)


def _file_option(meaning: str) -> Any:
    return typer.Option(exists=True, dir_okay=False, resolve_path=True, help=meaning)


_cluster = typer.Option(
    "--cluster", envvar="TESSEL_CLUSTER", metavar="DIR", help="The cluster's directory."
)
Directory = Annotated[Path, _cluster]
OptionalDirectory = Annotated[Path | None, _cluster]
Json = Annotated[bool, typer.Option("--json", help="Print JSON.")]
Slots = Annotated[
    int | None,
    typer.Option(min=1, max=4096, help="Cores for tasks on a node. Default: its share of them."),
]
Memory = Annotated[int | None, _size_option("Memory for tasks on a node. Default: its share.")]
StoreSize = Annotated[int | None, _size_option("The most that a node stores. Default: the disk.")]
DataDirectory = Annotated[
    Path | None,
    typer.Option(
        "--data-dir", metavar="DIR", help="Default: data/NAME in the cluster's directory."
    ),
]
DataRoot = Annotated[
    Path | None,
    typer.Option(metavar="DIR", help="The folder, on each machine, for the members' data."),
]
Tls = Annotated[bool | None, typer.Option(help="Mutual TLS. Default: only between machines.")]
EtcdUrls = Annotated[
    list[str] | None,
    typer.Option("--etcd", metavar="URL", help="Use a site's own etcd. Repeat, or use commas."),
]
EtcdAuthority = Annotated[Path | None, _file_option("The authority of that etcd's certificate.")]
EtcdCertificate = Annotated[Path | None, _file_option("A client certificate for that etcd.")]
EtcdKey = Annotated[Path | None, _file_option("That certificate's key.")]


def site_etcd(urls: list[str] | None, *files: Path | None) -> SiteEtcd | None:
    """`files` are the authority, the certificate and its key."""
    if not urls:
        if any(files):
            raise ClusterError("--etcd-ca, --etcd-cert and --etcd-key go with --etcd")
        return None
    urls = [url.rstrip("/") for text in urls for url in text.replace(",", " ").split()]
    for url in urls:
        if not url.lower().startswith(("http://", "https://")):
            raise ClusterError(f"{url!r} is not a URL such as https://etcd1:2379")
    return SiteEtcd(urls, *(None if file is None else str(file) for file in files))
