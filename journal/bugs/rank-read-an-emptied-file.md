# A rank read on in a file that another machine's had emptied

- **Found by** a reading of the code. It was listed with no test.
- **Showed** as old rows in the result.
- **Cause.** A machine did not know that another had the file open.
- **Fix.** The leader judges once the tables are merged. A file that was read, and then changed or renamed, is given to the next
  attempt as a copy.
- **Cost.** A task on several nodes that does so runs twice. Declaring the file avoids that.
- **Test.** `test_a_rank_finds_its_open_file_emptied_by_another_machines`.
- **Left.** `follower_of_old_log_waits`.
