#include "textflag.h"

// func prefetch(address unsafe.Pointer, offset uintptr)
TEXT ·prefetch(SB), NOSPLIT, $0-16
	MOVQ       address+0(FP), AX
	ADDQ       offset+8(FP), AX
	PREFETCHT0 (AX)
	RET
