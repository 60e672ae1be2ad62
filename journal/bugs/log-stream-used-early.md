# A handler's stream or counter was used before tasks' records came

**Found by** a model-run test of values and output.

**How it showed.** A `StreamHandler` on a file of a `with` block left it empty. A counting handler read 0.

**Cause.** Only the path of a `FileHandler` was watched.

**Fix.** A handler's streams are guarded, and a look at an attribute that its class adds waits.

**Test.** `tests/ambient/cases/streams.txt`

**Cost.** A handler with attributes of its own gets a subclass of the same name, which `type` shows and
`__class__` does not. Giving one to every handler of the user's broke `type(handler) is Console`, as a
model-run review showed.
