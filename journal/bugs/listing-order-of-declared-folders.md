# A task listed a declared folder in another order

- **Found by** a model-run tester (`unsorted_listing_differs`).
- **Showed** as another order of `os.listdir` or `glob` than the script's, and so another float sum.
- **Cause.** A task's copy lies on the node's disk, and its names came sorted or in that disk's order.
- **Fix.** The files' times already travel beside a call, and in no fingerprint. They now come in the order of the script's
  listing. The worker writes that down, and `intercept/orders.c` arranges those names among the places that they have. So a node
  whose disk has the script's order keeps it for new names too.
- **A wrong turn.** A model-run tester's `paired_listings_differ` zipped the listings of the script's folder and a task's, which
  then had two kinds of order. So a call that also has a folder of tasks' outputs gets the script's order for none.
- **Cost.** One more listing of each folder whenever the script's has changed, and a sort for each listing in a task. It was not
  timed.
- **Test.** `tests/files/test_listing_order.py`.
- **Left.** Files that are not on the script's disk at the call. Only that disk can say where it would list them. A reader would
  have to wait until all earlier writers' files are published, at every call that takes a pending folder, which makes chains of
  run folders serial.
