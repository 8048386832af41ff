# A new role had a dropped role's write names

**Found by.** An independent test of rights, run by a model.

**How it showed.** A role was dropped and another created under its name. Its first write had a name that the old role had used, and was dropped as a repeat.

**Cause.** A write's name was kept under its role's name.

**Fix.** It is kept under the role's id, which is never used again. A role that an earlier release created goes on with its name, or else
a write that is sent again across the upgrade would count twice.

**Cost.** A producer whose role is dropped and created again must not send older writes again. Change its password instead.

**Test.** `tidemark/tests/slt/roles_grants.slt`.
