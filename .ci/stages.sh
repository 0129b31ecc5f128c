# Sourced by the scripts beside it. Their last lines name each failed stage and its failed tests.

log_directory=$(mktemp -d -t seamfs-stages.XXXXXX)
trap 'rm -r "$log_directory"' EXIT

# Usage: run_stage NAME COMMAND...
# Leaves the stage's log in log_directory if it fails.
run_stage() {
  local name=$1 start_seconds=$SECONDS exit_status=0
  "${@:2}" 2>&1 | tee "$log_directory/$name.log" | sed --unbuffered "s/^/$name: /" || exit_status=$?
  echo "stage $name: exit status $exit_status, from $start_seconds s to $SECONDS s"
  ((exit_status != 0)) || rm "$log_directory/$name.log"
}

# Matches the summaries of ctest and pytest, and the errors of sanitizers, compilers and linters.
failure_pattern='^\s+[0-9]+ - .* \(.*\)$|^(FAILED|ERROR)[ :]|^SUMMARY: |: (runtime )?error: |^exit status '

# Fails if a stage has failed.
report_failed_stages() {
  local log_file
  compgen -G "$log_directory/*.log" >/dev/null || return 0
  for log_file in "$log_directory"/*.log; do
    echo "FAILED stage $(basename "$log_file" .log):"
    { grep -a -E -m 20 "$failure_pattern" "$log_file" || tail -n 10 "$log_file"; } | cut -c -200
  done
  return 1
}
