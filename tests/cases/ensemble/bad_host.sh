#!/usr/bin/env bash
# One of three hosts kills each rank as it starts, as when its memory is used up. The other two can run every member.
. "$(dirname "$0")/../lib/common.sh"; . "$HERE/../lib/bay.sh"
cat > member <<'END'
#!/bin/sh
[ "$LOGIN_HOST" != "$BAD" ] || kill -KILL $$
exec "$BAY" files 100 20000
END
chmod +x member; [ "$control" ] && bad=none || bad=127.0.0.4
BAD=$bad BAY=$PWD/bay start "${ensemble[@]}" --members 8 -n 2 --host 127.0.0.2:2,127.0.0.3:2,127.0.0.4:2 "${by_login[@]}" "${recipe[@]}" -- ./member
finish
expect "0 8" "$status $(ls -d runs/*/done | wc -l)" "$(tail -n 1 log)"
