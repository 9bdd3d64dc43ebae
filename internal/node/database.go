package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"sync/atomic"

	"go.etcd.io/bbolt"
	bboltErrors "go.etcd.io/bbolt/errors"

	"github.com/fetchmesh/fetchmesh/internal/boltfile"
)

// growthBytes is the step by which a file grows.
const growthBytes = 1 << 20

// database is a bbolt file whose damage gives an error with boltfile.ErrDamaged, and never a panic.
type database struct {
	bolt *bbolt.DB
	// file is bolt's own, which has the lock.
	file *os.File
	// damage is set by a transaction that panicked. bbolt may then hold its locks, and is not called again.
	damage atomic.Pointer[error]
}

// openInspectedDatabase opens the existing file name, unless it is damaged.
func openInspectedDatabase(directory *stateDirectory, name string) (*database, error) {
	if err := inspectDatabase(directory, name, nil); err != nil {
		return nil, err
	}
	var file *os.File
	bolt, err := bbolt.Open(name, 0o600, &bbolt.Options{Timeout: lockTimeout, OpenFile: func(name string, flag int, mode os.FileMode) (_ *os.File, err error) {
		file, err = directory.OpenFile(name, flag&^os.O_CREATE, mode)
		return file, err
	}})
	if err != nil {
		return nil, err
	}
	bolt.AllocSize = growthBytes
	return &database{bolt: bolt, file: file}, nil
}

// wrapInspectedFile is replaced by tests of read errors.
var wrapInspectedFile = func(file *os.File) io.ReaderAt { return file }

// inspectDatabase calls boltfile.Inspect while no other process can write the file.
func inspectDatabase(directory *stateDirectory, name string, visit boltfile.Visitor) error {
	// A read-only open takes the lock, and reads only the meta pages. Inspect reports their damage.
	lock, err := bbolt.Open(name, 0o600, &bbolt.Options{Timeout: lockTimeout, ReadOnly: true, OpenFile: directory.OpenFile})
	if errors.Is(err, bboltErrors.ErrTimeout) {
		return err
	} else if err == nil {
		defer lock.Close()
	}
	file, err := directory.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return errors.New("it is not a regular file")
	}
	return boltfile.Inspect(wrapInspectedFile(file), info.Size(), visit)
}

// View is bbolt.DB.View.
func (d *database) View(read func(*bbolt.Tx) error) error { return d.runGuarded(d.bolt.View, read) }

// Update is bbolt.DB.Update.
func (d *database) Update(write func(*bbolt.Tx) error) error {
	return d.runGuarded(d.bolt.Update, write)
}

// Close is bbolt.DB.Close. A damaged database is unlocked, and stays mapped.
func (d *database) Close() error {
	if damage := d.damage.Load(); damage != nil {
		return errors.Join(*damage, unlockFile(d.file), d.file.Close())
	}
	return d.bolt.Close()
}

// checkIntact returns an error if the file has been found damaged, or has lost its first pages.
func (d *database) checkIntact() error { return d.View(func(*bbolt.Tx) error { return nil }) }

// runGuarded covers damage that arises while the file is mapped, such as a truncation or an unreadable sector.
func (d *database) runGuarded(run func(func(*bbolt.Tx) error) error, body func(*bbolt.Tx) error) (err error) {
	if damage := d.damage.Load(); damage != nil {
		return *damage
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			damage := fmt.Errorf("%s: %w: %v", d.bolt.Path(), boltfile.ErrDamaged, cause)
			d.damage.Store(&damage)
			err = damage
		}
	}()
	return run(body)
}
