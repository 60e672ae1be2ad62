# Sourced in place of lib.bash, by scripts that need a drive that can lose power. Mounts are private to the script.
if [ -z "$HAS_OWN_MOUNTS" ]; then
  unshare --mount true 2> /dev/null || { echo "It needs root."; exit 3; }
  HAS_OWN_MOUNTS=1 exec unshare --mount bash "$0" "$@"
fi
. "$(dirname "$0")/lib.bash"
trap '{ cd "$D"; chattr -i devices/data; "$T" down; umount --lazy drive; clean_up; } > /dev/null 2>&1' EXIT
# With JOURNAL_APART set, the journal has a device of its own, so that write errors on the other do not turn the drive read-only.
attach_journal() {
  [ -z "$JOURNAL_APART" ] || { journal=$(losetup --find --show devices/journal) && exec 9< "$journal" && losetup --detach "$journal"; }
}  # The device goes with its last user.
mount_drive() { mount -o "loop${journal:+,journal_path=$journal}" devices/data drive; }
# $D/drive is ext4 with its default options. $D/devices holds only what has left the page cache.
journal=
mkdir drive devices && truncate -s 200M devices/data && truncate -s 16M devices/journal && attach_journal &&
  { [ -z "$journal" ] || mkfs.ext4 -q -b 4096 -O journal_dev "$journal" > /dev/null; } &&
  mkfs.ext4 -q -b 4096 -E lazy_itable_init=0 ${journal:+-J device=$journal} devices/data && mount_drive ||
  needs "mkfs.ext4 and loop devices"
# cut_power [COMMAND]: the drive comes back as its devices are now. COMMAND ends its writers meanwhile.
cut_power() {
  cd "$D" && cp -r --sparse=always devices copy || broken "no copy of the drive"
  "$@"
  for _ in $(seq 1200); do umount drive 2> /dev/null && break; sleep 0.05; done
  ! mountpoint -q drive && rm -r devices && mv copy devices && attach_journal && mount_drive || broken "the drive did not come back"
}
