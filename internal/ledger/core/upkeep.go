package core

// BuriedAtOnce keeps a write that buries loads to some 30 KB.
const BuriedAtOnce = 200
