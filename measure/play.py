#!/usr/bin/env python3
# play.py BINARY night first count [account]
import sys,argparse,statistics,json,os,shutil,tempfile
from pathlib import Path
sys.dont_write_bytecode=True
sys.path.insert(0,'measure')
import simulator as S
b,nights,first,count=Path(sys.argv[1]),sys.argv[2].split(','),int(sys.argv[3]),int(sys.argv[4])
a=argparse.Namespace(cores=32,trusted_slots=None,core_share=None,clock=int(os.environ.get('CLOCK',1)))
out=[]; os.environ["GOGC"]="800"
with tempfile.TemporaryDirectory() as d:
  os.symlink(b.resolve(),d+'/sim.test')
  for n in nights:
    loads,plays=zip(*(S.draw(n,s,a) for s in range(first,first+count)))
    j=loads[0]['target'][0]
    lim=loads[0]["target"][1]-.4*(j!="ratio")
    f=[r[j] for r in S.simulate(Path(d+'/sim.test'),list(plays),len(sys.argv)>5)]
    out.append(f"{n[:4]} {statistics.mean(f):.3f} {statistics.median(f):.3f}")
    if count<=12: out.append(str([round(x,2) for x in f]))
print(os.environ.get('X',''),' | '.join(out))
