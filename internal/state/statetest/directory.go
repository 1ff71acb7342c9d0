package statetest

const PutUserFormat = `put_directory_entry {entry {kind: USER entry_id: %q name: %q target: %[2]q active: true revision: %d}}`
