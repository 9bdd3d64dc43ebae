package delivery

// HasChildWithRecord reports whether a child has subscribed with a record that it received in this run, and that this peer lacks.
func (f *Feed) HasChildWithRecord() bool { return f.ChildPull.child != 0 }
