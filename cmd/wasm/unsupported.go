//go:build !wasip1

// Command wasm is the browser driver's Go half. It runs only as WebAssembly.
package main

import "log"

func main() { log.Fatal("cmd/wasm needs GOOS=wasip1 GOARCH=wasm: use npm run build") }
