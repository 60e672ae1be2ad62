#: Wrong answers
#: In a task, an unsorted `os.listdir` or `glob` may give files that were not on the script's disk at the call in another order than the script
#: gets later. So it may for any other folder of a call that takes or makes such a one, and for an undeclared folder that the node lacks. They come by name, or in
#: the file system's order if the node keeps its data on that of the job's folder. Line by line, too, the order depends on the disk. Sort it.
#: Shows: FAULT: the task listed
# The job's folder is in memory, where a listing goes by the order of writing. Line by line there, the task lists as the script does.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
folder=$(mktemp -d /dev/shm/listing.XXXXXX) || exit 2
cat > "$folder/job.py" <<'P'
import os, tessel
@tessel.task
def names(folder: tessel.ReadDir):
    return os.listdir(folder)
@tessel.task
def fill(folder: tessel.WriteDir):
    os.mkdir(folder)
    for name in "qazwsxedcrfv":
        open(f"{folder}/{name}", "w").close()
fill("days")
print(names("days") == os.listdir("days"))
P
got=$(cd "$folder" && timeout 60 "$T" run job.py); status=$?
rm -r "$folder"
[ $status = 0 ] || exit 2
[ "$got" = True ]; verdict $? "the task listed its folder in another order"
