# R2S4: a client with 30 ms more latency still never wins a new key

Status: open

An independent review of the fix of [P5](P5-nearest-client-wins-condition.md) measured 0 wins in 100 rounds on the running programs, against 30 with 5 ms more latency. It is what remains of that bug,
whose file has the cause and the expected failure.
