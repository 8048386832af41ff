# A new file was taken for an old one in another zone

**Found by.** An independent test of fixes to files, run by a model. No release had it.

**How it showed.** After 0.3.0 had loaded 07:00 in New York, the same values for 12:00 were refused.

**Cause.** A load without a recorded reading in UTC was taken to have been in UTC. But 0.3.0 recorded none in any zone.

**Fix.** That reading is not compared with an earlier release's loads.

**Test.** `scripts/bugs/mended/new_hour_is_taken_for_another_zone.py`, which its finder saw fail.

**Cost.** A file that an earlier release loaded is not known if it comes both respelled and in another zone.
