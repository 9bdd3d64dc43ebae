package network

// ForgetFirstHello gives l the state of a link on which a later hello has overtaken the first.
func (l *Link) ForgetFirstHello() { l.hasFirstHello = false }
