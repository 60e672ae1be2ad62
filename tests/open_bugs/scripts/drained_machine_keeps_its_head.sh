#: Hangs, crashes, stopped jobs and slowness
#: `tessel drain --machine` does not say that the machine also runs a head. Once it is gone, each `tessel down` and
#: `tessel up` fails, and jobs wait for `tessel recover`. Keep the first three machines of a hosts file.
#: Shows: the drain named no head, and the next up ended with 1
. "$(dirname "$0")/lib.bash"
type "${TESSEL_ETCD:-etcd}" > /dev/null || needs etcd
cat > ssh <<P
#!/bin/bash
[ -e "$D/gone-\${@: -2:1}" ] && { echo "ssh: No route to host" >&2; exit 255; }
SSH_CONNECTION="127.0.0.1 1 127.0.0.1 22" exec sh -c "\${@: -1}"
P
export TESSEL_SSH="bash $D/ssh"
leaving=a; [ "$2" = control ] && leaving=d
printf '%s\n' a b c d > hosts; up --hosts hosts --slots 1
sed -i "/$leaving/d" hosts
said=$("$T" drain --machine $leaving 2>&1); echo "$said"
[[ $said = *head* ]] && verdict 0 "the drain names the head"
"$T" down; touch "gone-$leaving"
timeout 150 "$T" up --hosts hosts; status=$?; rm "gone-$leaving"
verdict $status "the drain named no head, and the next up ended with $status"
