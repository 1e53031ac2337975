package native

// confine does nothing: macOS has no supported way for a process to confine itself.
func confine() {}
