# load ignored Parquet's checksums

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** A file with page checksums and one damaged byte was loaded with exit 0, and 1111111 became 1111040.

**Cause.** The Parquet library checks them only with its feature `crc`, which was off.

**Fix.** The feature is on.

**Cost.** A CRC of each page that has one. Tidemark's own segments have none of this kind.

**Test.** `a_page_of_parquet_that_fails_its_checksum_is_refused` in `tidemark/tests/commands/files/identity.rs`.
