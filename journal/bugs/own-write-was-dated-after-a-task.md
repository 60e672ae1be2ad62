# The script's write was dated after a later task's

On a file server with its own clock, `Dates.date_own_files` took a write's row, and then moved the timeline past that file's time. If the
publishing thread was held up between the two, the script found no row, and dated later tasks' files before its own.

The timeline now moves first. `test_a_write_precedes_later_calls_though_the_publisher_is_held_up` forces the order, and fails without that.

It was found by reading, in a search for why `test_files_of_one_tick_are_in_order_for_the_script_and_its_tasks` had once printed `abcedgfhi`.
It explains e before d, but not g before f, so that failure stays listed. Neither 200 plain runs nor 81 with random delays showed it again, nor 239 rounds with delays of up to 90 ms around each step of the dating.
