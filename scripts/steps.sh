# shellcheck shell=bash
# Runs commands as named steps, each with its own log file. Source it in the repository's root.

target_directory=${CARGO_TARGET_DIR:-$PWD/target}
log_directory=$target_directory/logs
mkdir -p "$log_directory"
core_count=$(nproc 2>/dev/null || sysctl -n hw.ncpu)
# With fewer cores, concurrent steps would starve each other's clusters past their leases.
are_steps_concurrent=$((core_count >= 16))
step_names=()
step_pids=()
# The outermost script ends its output with the failures of all steps, so that a short excerpt names them.
if [[ -z ${STEP_FAILURES_PATH:-} ]]; then
    export STEP_FAILURES_PATH=$log_directory/failures.txt
    : >"$STEP_FAILURES_PATH"
    is_outermost_script=1
else
    is_outermost_script=0
fi

# Prints the concurrency of a step that gets $1 percent of the cores when other steps run beside it.
get_job_count() {
    echo $((are_steps_concurrent ? core_count * $1 / 100 : core_count + 1))
}

# Usage: run_step NAME COMMAND...
# Prints the step's duration, and the output of COMMAND if it fails.
run_step() {
    local log=$log_directory/$1.log start_s=$SECONDS
    if "${@:2}" </dev/null >"$log" 2>&1; then
        printf 'ok     %4d s  %s\n' $((SECONDS - start_s)) "$1"
    else
        printf 'FAILED %4d s  %s\n%s\n' $((SECONDS - start_s)) "$1" "$(<"$log")"
        printf '== step %s, whose log is %s\n%s\n' "$1" "$log" \
            "$(awk -f scripts/extract-failures.awk "$log")" >>"$STEP_FAILURES_PATH"
        return 1
    fi
}

# Like run_step, in the background if are_steps_concurrent. wait_for_steps reports its failure.
start_step() {
    # Without job control, the step would have no process group of its own, and would ignore SIGINT.
    set -m
    run_step "$@" &
    set +m
    step_names+=("$1")
    step_pids+=($!)
    ((are_steps_concurrent)) || wait $! || true
}

# Waits for every started step, prints its skipped tests and its runner's summary, and fails if any step did.
wait_for_steps() {
    local index failed_names=
    for index in "${!step_pids[@]}"; do
        wait "${step_pids[index]}" || failed_names+=" ${step_names[index]}"
    done
    for index in "${!step_names[@]}"; do
        grep -aE '^ *(SKIPPED|skipped: |Summary \[|test result: ok\. [1-9]|ℹ pass |[0-9]+ (passed|failed).* in )' \
            "$log_directory/${step_names[index]}.log" || true
    done
    step_names=()
    step_pids=()
    if [[ $failed_names ]]; then
        echo "failed steps, whose logs are in $log_directory:$failed_names"
        return 1
    fi
}

finish_steps() {
    for pid in $(jobs -pr); do
        kill -INT -- "-$pid" || true
    done
    wait
    if ((is_outermost_script)); then
        cat "$STEP_FAILURES_PATH"
    fi
}
trap finish_steps EXIT
