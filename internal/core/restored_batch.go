package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
)

// hasPrivateRegression reports whether f is a private item whose last response had an older version, which no sibling has refuted.
func (f *feedState) hasPrivateRegression() bool {
	if !f.IsPrivate || f.Displayed == nil || f.localGroup == nil || f.localGroup.getTable() == nil {
		return false
	}
	item := f.localGroup.getTable().Find(f.ID)
	return item != nil && item.Evidence.Regression == lease.RegressionSeen
}
