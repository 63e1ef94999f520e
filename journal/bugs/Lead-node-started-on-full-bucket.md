# Lead: a node that started on a full bucket could not write 40 s after space returned

Status: refuted

On release 0.3's programs, such a node wrote within 7 s in seven variants: with and without a reserve, after up to 90 s, and with a restart or a takeover of the sequencer.

The symptom appeared, in two of two runs, when the sequencer started on a full bucket whose freed space another program took at once. It exits with "the bucket is full", and nothing had restarted it.
With a restart, the node wrote after 0.7 s. The original observation was not available, so its cause may differ.
