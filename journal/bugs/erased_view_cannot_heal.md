# After an erasure, a bad row failed a view for good

**Found by.** An independent test, run by a model.

**How it showed.** A fresh 0 failed a view, and was its group's minimum. Its correction got `55000`, and the erasure that the message advised was refused too.

**Cause.** An heir knew nothing of the extremes of its inherited rows, so no runner-up could be proved.

**Fix.** It notes them for each group as it takes the history over (`dataflow/src/runtime/correct/heirlooms.rs`). If a live row had the extreme then, that value is a bound, which serves while some row is as good.

**Other ways and wrong guesses.** Erasing under a hold would leave what a held row gave in the heir for good.

**Still open.** A correction that removes that live row is refused, as before. So it is for heirs that 0.3.0 made.

**Cost.** One more entry for each inherited group with extremes, kept as long as the view.

**Test.** `inheritance.slt`, which was seen to fail without the fix.
