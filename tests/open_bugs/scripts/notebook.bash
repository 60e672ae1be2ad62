# Sourced, in place of lib.bash, by scripts that drive real kernels.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER TESSEL_JOB TESSEL_RESUME
# notebook <<STORY: run Python with the names of kernels.py. Its verdict is ours.
notebook() {
  mkdir work && cat >story.py && cd work || broken "no folder"
  timeout 250 "$PYTHON" -B "$HERE/../kernels.py" "$D/story.py" "$CONTROL"
  case $? in 10) exit 0 ;; 11) exit 1 ;; *) broken "the story did not reach its end" ;; esac
}
