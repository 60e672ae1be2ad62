# What a notebook's later calls leave after a failure

Making each call in a notebook wait passed both `notebook_keeps_updates_after_failure` and
`failed_result_cannot_be_replaced`. It makes every ensemble in a notebook serial, so it was taken back.

Taking back only later calls' objects and files was not built. The cell's own later lines have run too, so a list of finished
members would name files that are gone. It also has to store every version until all earlier calls have ended. Both entries
stay.

It has been built since, with a notice of what stands: see [cancelling a cell](cancelling-a-cell.md).
