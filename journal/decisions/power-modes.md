# Power modes and the mailbox

In progress.
