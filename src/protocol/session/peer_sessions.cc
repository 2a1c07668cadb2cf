#include "protocol/session/peer_sessions.h"
