package mockoracle

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/mockstream"
)

const (
	maxFeedCount    = 255
	maxRequestBytes = 64 << 10
)

type object = map[string]any

// Server has the oracle's endpoints. Its zero value signs with generation 0.
type Server struct {
	// CountRequest is called with the status of each paid request. It may be nil.
	CountRequest func(status int)
	// Streams accepts the streams. AddRoutes creates it if it is nil.
	Streams    *mockstream.Registry
	generation atomic.Uint32
}

// AddRoutes adds the endpoints that docs/scenarios.md lists to routes.
func (s *Server) AddRoutes(routes *http.ServeMux) {
	routes.Handle("GET /v2/updates/price/latest", s.buildHandler(true, s.answerHermes))
	routes.Handle("POST /v1/latest_price", s.buildHandler(true, s.answerPro))
	if s.Streams == nil {
		s.Streams = &mockstream.Registry{}
	}
	routes.HandleFunc("GET /v2/updates/price/stream", s.serveHermesStream)
	routes.HandleFunc("GET /v1/stream", s.serveProStream)
	routes.Handle("GET /signers", s.buildHandler(false, func(request *http.Request) (any, error) {
		generation, err := s.parseGeneration(request)
		return generation.ListSigners(), err
	}))
	routes.Handle("POST /control/rotate", s.buildHandler(false, func(request *http.Request) (any, error) {
		generation, err := s.parseGeneration(request)
		if err == nil {
			s.SetGeneration(generation)
		}
		return generation.ListSigners(), err
	}))
}

// SetGeneration selects the keys of the following responses.
func (s *Server) SetGeneration(generation Generation) { s.generation.Store(uint32(generation)) }

func (s *Server) getGeneration() Generation { return Generation(s.generation.Load()) }

// parseGeneration reads the query parameter generation, which defaults to the current one.
func (s *Server) parseGeneration(request *http.Request) (Generation, error) {
	text := request.URL.Query().Get("generation")
	if text == "" {
		return s.getGeneration(), nil
	}
	generation, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("generation is %.60q, expected a 32-bit unsigned integer", text)
	}
	return Generation(generation), nil
}

func (s *Server) buildHandler(isPaid bool, answer func(*http.Request) (any, error)) http.Handler {
	return http.MaxBytesHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := answer(request)
		status := http.StatusOK
		if err != nil {
			status, body = http.StatusBadRequest, object{"error": err.Error()}
		}
		if isPaid && s.CountRequest != nil {
			s.CountRequest(status)
		}
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(status)
		_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has left.
	}), maxRequestBytes)
}

func checkFeedCount(count int) error {
	if count == 0 || count > maxFeedCount {
		return fmt.Errorf("request has %d ids, expected 1 to %d", count, maxFeedCount)
	}
	return nil
}

func encodeBinary(data []byte, isHex bool) (encoding, text string) {
	if isHex {
		return "hex", hex.EncodeToString(data)
	}
	return "base64", base64.StdEncoding.EncodeToString(data)
}

func (s *Server) answerHermes(request *http.Request) (any, error) {
	query := request.URL.Query()
	var ids [][32]byte
	for _, text := range query["ids[]"] {
		id, err := hex.DecodeString(strings.TrimPrefix(text, "0x"))
		if err != nil || len(id) != 32 {
			return nil, fmt.Errorf("ids[] has %.80q, expected 64 hex digits", text)
		}
		ids = append(ids, [32]byte(id))
	}
	if err := checkFeedCount(len(ids)); err != nil {
		return nil, err
	}
	encoding, text := encodeBinary(s.getGeneration().BuildHermesUpdate(ids, time.Now(), HermesOptions{}), query.Get("encoding") != "base64")
	return object{"binary": object{"encoding": encoding, "data": []string{text}}}, nil
}

// proQuery is what a request to Pyth Pro and a subscription have in common.
type proQuery struct {
	PriceFeedIDs                []uint32
	Properties, Formats         []string
	Channel, JSONBinaryEncoding string
}

func (s *Server) answerPro(request *http.Request) (any, error) {
	var query proQuery
	if err := json.NewDecoder(request.Body).Decode(&query); err != nil {
		return nil, err
	}
	return s.buildProBody(query, time.Now().Truncate(time.Second))
}

func (s *Server) buildProBody(query proQuery, at time.Time) (object, error) {
	if query.Channel == "" || len(query.Properties) > len(proProperties) || len(query.Formats) > 2 {
		return nil, errors.New("request is invalid, expected a channel, at most 4 properties and at most 2 formats")
	}
	if err := checkFeedCount(len(query.PriceFeedIDs)); err != nil {
		return nil, err
	}
	body := object{}
	for _, format := range query.Formats {
		update, err := s.getGeneration().BuildProUpdate(format, query.PriceFeedIDs, query.Properties, at)
		if err != nil {
			return nil, err
		}
		encoding, text := encodeBinary(update, query.JSONBinaryEncoding == "hex")
		body[format] = object{"encoding": encoding, "data": text}
	}
	return body, nil
}
