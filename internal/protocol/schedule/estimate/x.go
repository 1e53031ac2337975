package estimate
import ("os";"strings";"strconv")
var xs = func() map[string]float64 { m:=map[string]float64{}; for _,w := range strings.Fields(os.Getenv("X")) { k,v,ok:=strings.Cut(w,"="); f:=1.0; if ok {f,_=strconv.ParseFloat(v,64)}; m[k]=f }; return m}()
func X(k string) float64 { return xs[k] }
