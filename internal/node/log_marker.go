package node

import "go.etcd.io/bbolt"

// logBucket has no entries. Its sequence number is writelog.Options.Marker.
var logBucket = []byte("write-ahead log")

func (d *database) readLogMarker() (marker uint64, err error) {
	err = d.View(func(transaction *bbolt.Tx) error {
		if bucket := transaction.Bucket(logBucket); bucket != nil {
			marker = bucket.Sequence()
		}
		return nil
	})
	return marker, err
}

// commitCheckpoint runs write and stores marker in one transaction.
func (d *database) commitCheckpoint(marker uint64, write func(*bbolt.Tx) error) error {
	return d.Update(func(transaction *bbolt.Tx) error {
		bucket, err := transaction.CreateBucketIfNotExists(logBucket)
		if err != nil {
			return err
		}
		if err := bucket.SetSequence(marker); err != nil {
			return err
		}
		return write(transaction)
	})
}
