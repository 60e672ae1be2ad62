#: Lost data
#: An unedited resume runs done calls again if they get a set of functions, NaNs or objects that hash by address, since its
#: order has changed. Use a list or a dict.
#: Shows: FAULT: 1 done calls ran again
. "$(dirname "$0")/job.bash"
cat > job.py <<P
import os, sys, tessel
class Site:
    pass
@tessel.task
def total(sites):
    print("ran", file=sys.stderr)
    return sum(site.number for site in sites)
is_resume = os.path.exists(tessel.untracked("$D/ctl/go"))
sites = {Site() for _ in range(9)}
for number, site in enumerate(sites):  # Addresses would give the two runs other orders by chance.
    site.number = 8 - number if is_resume else number
print(total(sites))
sys.exit(not is_resume)
P
stops job.py; touch ../ctl/go; finishes job.py 2> ../err
again=$(grep -cx ran ../err); verdict "$again" "$again done calls ran again"
