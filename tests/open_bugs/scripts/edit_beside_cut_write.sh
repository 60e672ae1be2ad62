#: Wrong answers
#: A kill of the whole run cuts a write short, and someone else changes other bytes of that file between the write's start and the next check,
#: about a second later. The resume undoes that change unasked, saves the file, and says that it could not tell.
#: Shows: (?s)FAULT: exit 0, out is 10.*killed as it wrote.*an earlier content of
exec bash "$(dirname "$0")/edit_in_cut_write.sh" "$1" beside
