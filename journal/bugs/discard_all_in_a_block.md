# `DISCARD ALL` was accepted in a block

**Found by.** An independent test of clients, run by a model.

**How it showed.** PostgreSQL gives `25001`, by which a pool learns that a connection has come back with its transaction open.

**Cause and fix.** The check was missing.

**Cost.** A program that sent it in a block must end the block first.

**Test.** The last case of `definitions_needed.slt`.
