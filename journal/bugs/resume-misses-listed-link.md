# A resume misses that a listed file has become a link

- **Found by** a reading of the code (`resume_misses_listed_link`). It is **open**, and no code was tried.
- **Cause.** A listing is recorded as a digest of its names, with no kinds.
- **Why no small fix fits.** Kinds in the digest would outdate stored listings, and a pending output's placeholder is itself a link, so correct
  calls would run again by timing. A list of the links beside it would go with each call that lists a folder of thousands.
