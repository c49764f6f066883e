# `token revoke` as root disabled every scoped token

**Found by** a tester of public bug reports.

**Symptom.** On a kiosk that runs as a service user, `sudo meshpay token revoke` exited with 0, and all other tills and the monitor then got 401. After `payee add` as root, the API's payees answered 503.

**Cause.** Each edit replaces its file with a new one of mode 600, which then belonged to root. So did a new lock file.

**Fix.** A file that root creates for such an edit goes to the owner of its directory, before it gets its name. An existing lock file keeps its owner, since it may be a link.
Refusing the command lost: a revocation is urgent, and `sudo` is how an operator reaches a service's home.

**Cost.** None.

**Tests.** `files_that_root_writes_belong_to_the_owner_of_the_home`.
