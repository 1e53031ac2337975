package schedule
import ("os";"strings")
func xx(s string) bool {return strings.Contains(xxEnv,s)}
var xxEnv=os.Getenv("XX")
