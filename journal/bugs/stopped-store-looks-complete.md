# A store that had stopped said that it lacked nothing

Suspected by a model that read the code, and shown by a developer, a model, with a real store whose listener throws.

**How it showed.** Its status had no missing bytes, no bad files and no doubts. Until its node exited, up to a round later, the node could vouch for it.
A review in that moment could also end its refill, which the next start would believe.

**Cause.** A stopped store cannot be asked, so its status was made up of zeros.

**Fix.** It gives no status, just as a store that is too busy. Its node then counts as silent.

**Cost.** For that moment, `status` says "no answer". The node's log and last words have the reason.

**Test.** `StoreServerTest`.
