# Prints the name and the message of each failure in a step's log, or the log's end if it has none.
# It knows the output of nextest, rustc, pytest and Node's test runner.

function print_line(line) {
    print (length(line) > MAX_LINE_LENGTH ? substr(line, 1, MAX_LINE_LENGTH) " ..." : line)
    has_output = 1
}

BEGIN { MAX_LINE_LENGTH = 600; MESSAGE_LINE_COUNT = 8; END_LINE_COUNT = 20 }

{ gsub(/\033\[[0-9;]*m/, ""); last_lines[NR % END_LINE_COUNT] = $0 }

# A test of processes prints their logs after its message.
/^ *(note: run with|stack backtrace:|--- |at |error: test run failed)/ { remaining_count = 0; next }

# nextest repeats each failed test after its summary, with its output.
/^ *Summary \[/ { has_summary = 1 }
has_summary && /^ *(FAIL|TIMEOUT|ABORT|SIG[A-Z]+|LEAK-FAIL) +\[/ || /^(FAILED|ERROR) / {
    remaining_count = 0
    print_line($0)
    next
}

/^✖ failing tests:/ { has_node_failures = 1; next }
/panicked at |^error(\[|:)/ || has_node_failures && /^✖ / { remaining_count = MESSAGE_LINE_COUNT }
remaining_count > 0 && NF { remaining_count--; print_line($0); next }

# pytest names the test in a heading, above the lines of its exception.
/^_+ .+ _+$/ { exception_line_count = 0; print_line($0) }
/^E  / && exception_line_count++ < MESSAGE_LINE_COUNT { print_line($0) }

END {
    first = has_output ? NR + 1 : NR - END_LINE_COUNT + 1
    for (number = first < 1 ? 1 : first; number <= NR; number++) print_line(last_lines[number % END_LINE_COUNT])
}
