package route
import ("os";"strconv")
func envf(n string, d float64) float64 { if v, err := strconv.ParseFloat(os.Getenv(n), 64); err == nil { return v }; return d }
var expG, expH, expS = envf("BRAID_G", 3), envf("BRAID_H", 12), envf("BRAID_S", 0)
