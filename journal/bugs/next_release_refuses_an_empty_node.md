# The next release would have refused an empty node of this one

**Found by.** The rolling upgrade to a made-up next release, in its first run after format 5 was opened.

**How it showed.** A node of this release was started on an empty folder beside two of the next, in a cluster of format 5. It never joined: `the peer speaks protocol version 4, and this release speaks version 6`.

**Cause.** A process that knows nothing of its cluster writes the oldest version that it can, here 4. A release heard only the versions that it could write, there 5 and 6. 0.3.0 writes one version, and so never showed this.

**Fix.** A release also hears the version that the one before holds back to. For this release nothing changes, and there is no cost.

**Test.** `two_releases_serve_together_until_all_nodes_have_the_later`, with the made-up release.

The same run failed against 0.3.0 with `22012`, by a mistake in the test. It demands rows of each view, and its list had let in two that are written to fail for some rows. One divides by a total that depends on the time of the run.
