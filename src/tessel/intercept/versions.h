/* For the linker; see `tessel_dprintf`. A reference with no version would take the first. */
TESSEL {};
GLIBC_2.2.5 {};
GLIBC_2.5 {};
