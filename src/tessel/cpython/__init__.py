"""CPython's internals: objects' layouts, frames and bytecode."""
