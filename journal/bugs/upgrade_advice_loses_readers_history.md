# The changelog's advice for 0.1.0's views lost their readers' history

**Found by** an independent test that followed the advice, run by a model.

**How it showed.** It said to replace a view with an old spelling before the upgrade, unless that view had history. Doing so took a reader's total from 101 to 1.

**Cause.** A replacement in 0.1.0 fills the view's readers again too.

**Fix.** The changelog and the README's known issue now say so. No code changed, so there is no test.
