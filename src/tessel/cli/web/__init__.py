"""A read-only web page about a cluster, and its metrics for Prometheus."""
