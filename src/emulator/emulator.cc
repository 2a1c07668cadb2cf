#include "emulator/emulator.h"
