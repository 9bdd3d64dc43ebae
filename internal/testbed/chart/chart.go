// Package chart draws the keys of reports as SVG.
package chart

import (
	"bytes"
	"image/color"
	"math"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

const (
	width, height = 460 * vg.Length(1), 260 * vg.Length(1)
	legendWidth   = 85 * vg.Length(1)
	// compactWidth keeps the 10 pt labels above 11 px on a screen of 360 px.
	compactWidth, compactHeight = 280 * vg.Length(1), 190 * vg.Length(1)
	// maxMarkerCount is the number of points up to which a line marks each one.
	maxMarkerCount = 20
)

// palette is that of Okabe and Ito, which readers with a color vision deficiency can tell apart.
var palette = []color.RGBA{
	{0, 114, 178, 255}, {230, 159, 0, 255}, {0, 158, 115, 255}, {213, 94, 0, 255}, {204, 121, 167, 255}, {86, 180, 233, 255}, {0, 0, 0, 255},
}

// Series is one line, or one bar of each category. Bars do not use X.
type Series struct {
	Name string
	X, Y []float64
}

// Add appends one point.
func (s *Series) Add(x, y float64) { s.X, s.Y = append(s.X, x), append(s.Y, y) }

// Chart is a line chart, or a bar chart if it has Categories. Its Y axis starts at zero.
type Chart struct {
	Title, XLabel, YLabel string
	Categories            []string
	Series                []Series
	// XTicks replaces the automatic ticks of a line chart.
	XTicks []float64
	// IsLogX requires that every X is positive.
	IsLogX bool
	// PointLabels annotates the points of the first line.
	PointLabels []string
	// Limit bounds the total of all feeds, and no single series or category. It is drawn as a dashed line, unless it is zero.
	Limit float64
	// Note says how to read the chart. RenderSVG does not draw it.
	Note string
	// IsCompact draws a narrow chart with no title or legend, for a page that has those as text.
	IsCompact bool
}

// GetColor returns the color of the series at index.
func GetColor(index int) color.RGBA { return palette[index%len(palette)] }

// RenderSVG returns c as an svg element, which is also a complete SVG file.
func (c Chart) RenderSVG() ([]byte, error) {
	figure, legend := plot.New(), plot.NewLegend()
	figure.Title.Text, figure.X.Label.Text, figure.Y.Label.Text = c.Title, c.XLabel, c.YLabel
	figure.Title.Padding, legend.Top, legend.Left, legend.YOffs, legend.XOffs = 8, true, true, -24, 4
	legend.TextStyle.Font.Size, legend.Padding = 10, 3
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = nil, color.Gray{Y: 225}
	figure.Add(grid)
	addSeries := c.addLines
	if c.Categories != nil {
		addSeries = c.addBars
	}
	if err := addSeries(figure, &legend); err != nil {
		return nil, err
	}
	if c.Limit != 0 {
		limit := plotter.NewFunction(func(float64) float64 { return c.Limit })
		limit.Dashes = []vg.Length{4, 3}
		figure.Add(limit)
		legend.Add("total limit", limit)
	}
	figure.Y.Min, figure.Y.Max = 0, 1.08*max(figure.Y.Max, c.Limit, 0)
	if figure.Y.Max == 0 {
		figure.Y.Max = 1
	}
	figure.Y.Tick.Marker = buildTicks(listRoundValues(figure.Y.Max))

	canvas, reservedWidth := vgsvg.New(width, height), legendWidth
	if c.IsCompact {
		canvas, reservedWidth, figure.Title.Text = vgsvg.New(compactWidth, compactHeight), 8, ""
		figure.X.Label.TextStyle.Font.Size, figure.Y.Label.TextStyle.Font.Size = 10, 10
	}
	area := draw.New(canvas)
	area.SetColor(color.White)
	area.Fill(area.Path())
	figure.Draw(draw.Crop(area, 4, -reservedWidth, 4, -4))
	if !c.IsCompact {
		legend.Draw(draw.Crop(area, width-legendWidth, 0, 0, 0))
	}
	var output bytes.Buffer
	if _, err := canvas.WriteTo(&output); err != nil {
		return nil, err
	}
	return output.Bytes()[bytes.Index(output.Bytes(), []byte("<svg")):], nil
}

func (c Chart) addBars(figure *plot.Plot, legend *plot.Legend) error {
	barWidth := min(0.6*(width-legendWidth)/vg.Length(max(len(c.Categories)*len(c.Series), 1)), 36)
	for index, series := range c.Series {
		if len(series.Y) == 0 {
			continue
		}
		bars, err := plotter.NewBarChart(plotter.Values(series.Y), barWidth)
		if err != nil {
			return err
		}
		bars.Color, bars.LineStyle.Width = GetColor(index), 0
		bars.Offset = barWidth * (vg.Length(index) - vg.Length(len(c.Series)-1)/2)
		figure.Add(bars)
		legend.Add(series.Name, bars)
	}
	figure.NominalX(c.Categories...)
	figure.X.Tick.Label.Font.Size = 9
	figure.X.Min, figure.X.Max = -0.5, float64(len(c.Categories))-0.5
	return nil
}

func (c Chart) addLines(figure *plot.Plot, legend *plot.Legend) error {
	for index, series := range c.Series {
		points := make(plotter.XYs, len(series.X))
		for position := range points {
			points[position] = plotter.XY{X: series.X[position], Y: series.Y[position]}
		}
		line, markers, err := plotter.NewLinePoints(points)
		if err != nil {
			return err
		}
		line.Color, line.Width = GetColor(index), 1.5
		markers.Color, markers.Shape = line.Color, plotutil.Shape(index)
		figure.Add(line)
		if len(points) > maxMarkerCount {
			legend.Add(series.Name, line)
			continue
		}
		figure.Add(markers)
		legend.Add(series.Name, line, markers)
		if index == 0 && c.PointLabels != nil {
			labels, err := plotter.NewLabels(plotter.XYLabels{XYs: points, Labels: c.PointLabels})
			if err != nil {
				return err
			}
			labels.Offset = vg.Point{X: 4, Y: 4}
			figure.Add(labels)
		}
	}
	if c.IsLogX && !math.IsInf(figure.X.Min, 0) {
		figure.X.Scale, figure.X.Min, figure.X.Max = plot.LogScale{}, figure.X.Min/1.2, figure.X.Max*1.2
	}
	if c.XTicks != nil {
		figure.X.Tick.Marker = buildTicks(c.XTicks)
	} else if figure.X.Min == 0 && figure.X.Max > 0 {
		figure.X.Tick.Marker = buildTicks(listRoundValues(figure.X.Max))
	}
	return nil
}

// listRoundValues returns 4 to 8 values from zero up to limit, at a step of 1, 2 or 5 times a
// power of ten. The library's own ticks often label only three values, or steps such as 0.9.
func listRoundValues(limit float64) (values []float64) {
	magnitude := math.Pow(10, math.Floor(math.Log10(limit))-1)
	step := magnitude
	for _, factor := range []float64{2, 5, 10, 20} {
		if limit/step >= 8 {
			step = factor * magnitude
		}
	}
	for index := 0.0; index*step <= limit; index++ {
		values = append(values, index*step)
	}
	return values
}

func buildTicks(values []float64) (ticks plot.ConstantTicks) {
	for _, value := range values {
		// 32 bits hide the rounding error of a multiple of the step.
		ticks = append(ticks, plot.Tick{Value: value, Label: strconv.FormatFloat(value, 'f', -1, 32)})
	}
	return ticks
}
