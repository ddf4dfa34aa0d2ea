# Reloading the secret, and a read-only credential

## Problem

A rotation of the cluster secret has three steps, and each needed a rolling restart: 9,000 restarts at 3,000 nodes. The status and the console needed the
same secret that opens every object.

## Reload

| Option | Verdict |
|---|---|
| Reload on SIGHUP | Rejected. An operator would have to signal 36 processes on a host, and Kubernetes replaces a mounted secret without a signal |
| Watch with inotify | Rejected. A mounted secret changes through a symbolic link, and a read each second costs nothing measurable |
| Read the file each second | Kept. The gateway follows its certificate in the same way |

A data node rewraps its data keys under whatever the file says, and removes the files of other secrets. A half-written or wrong file must therefore not take effect.
Two rules prevent that: a version applies only after two reads in a row have returned it, and it must share a secret with the version in use. Every step of a rotation does.

A restart also ended the connections of the old secret, and that is what a rotation after a leak is for. Each connection therefore watches the secret that
authenticated its peer, and closes when that line is removed. All connections of a process close together in the last step. Under 200 requests a second on one machine, no client saw an error.

Three tests modelled a host that had missed a step by not restarting its node, and all nodes shared one file. They now give each node its own file.

## The read-only credential

| Option | Verdict |
|---|---|
| Serve the status on the monitoring port | Rejected. That port has no authentication, and the console also looks up objects |
| A token in the index | Rejected. The status must work without a quorum, when it is needed most |
| A second certificate, derived from the secret | Kept. It needs no stored state, and it rotates with the secret |

The credential holds the reader's private key and the nodes' public certificate, so it verifies a server and cannot act as one. A method refuses a reader unless it has a
`RestrictReadOnly` function.

The first idea was a list of method names. That is not enough, because three of the methods that only read also believe their caller or reveal a secret:

- A read carries a witness, and a member that lacks it fences itself. A reader could have stopped the group.
- A probe carries the caller's own report, from which a member learns.
- A lookup returns the secret of any access key that it names, and another query returns the data keys.

The functions therefore copy the fields that they allow, and a field that is added later is refused or removed until it is named there.
