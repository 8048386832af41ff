# A test of waiting readers could outlast their wait

**Found by** a model that ran the tests of memory at a load average of about 200.

**How it showed.** In `hundreds_of_clients_wait_for_a_views_rows_within_the_cap`, at most one of 300 readers of rows with mixed widths got its rows, where the test demands two. It failed once in nine runs.

**Likely cause.** The failed run did not print its errors. In others exactly two got their rows: the one with the memory, and the one that had room to wait for it. That wait ends after 15 s.
The test spent it on connecting the other clients, which took 3 to 4 s at half that load, and then on its pause of 5 s.

**Fix.** All clients connect before the first asks. The demands are the same, and a failure now prints the errors. It then passed twelve runs of twelve.

**Left.** The first reader must still get its 40 MB within 10 s. It takes about one.
