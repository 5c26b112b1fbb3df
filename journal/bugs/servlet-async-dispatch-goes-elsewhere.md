# The filter changed where `dispatch()` resumes

Found by the tester of `adapters`, a model.

**How it showed.** After a forward, `startAsync().dispatch()` resumed at the inner servlet.

**Cause.** The filter turned `startAsync()` into the form with arguments, which means something else.

**Fix.** The container gets the call and the arguments that it would without the filter, and the context wraps what it gives out. A forward or include is not wrapped again. Contexts, streams and writers keep their identity.

**Test.** `ServletVerdicts.aServletSeesWhatItWouldWithoutTheFilter`.
