C     An energy-balance model of the Earth's surface temperature.
C
C     It is written as old models are, and knows nothing of twinstep. Its
C     fields are in COMMON, its generator's seed is in a SAVE, it reads the
C     namelist ebm.nml, and it writes a time series to ebm.nc with NetCDF.
C     ADVANCE makes one time step, of six hours.

      PROGRAM EBM
      IMPLICIT NONE
      INCLUDE 'ebm.inc'
      INTEGER N, I, J
      NAMELIST /RUN/ NSTEPS, NSAVE, CO2, ISEED

      NSTEPS = 1460
      NSAVE = 120
      CO2 = 280
      ISEED = 1
      OPEN (10, FILE='ebm.nml', STATUS='OLD')
      READ (10, NML=RUN)
      CLOSE (10)
      IF (CO2 .LE. 0) ERROR STOP 'CO2 must be positive'

      DO 20 J = 1, NY
        PHI(J) = PI*((J - 0.5D0)/NY - 0.5D0)
        DO 10 I = 1, NX
          T(I,J) = 28 - 45*SIN(PHI(J))**2
   10   CONTINUE
   20 CONTINUE

      CALL OPENNC
      DO 30 N = 1, NSTEPS
        CALL ADVANCE(N)
        IF (MOD(N, NSAVE) .EQ. 0) CALL RECORD(N)
   30 CONTINUE
      CALL CLOSNC
      END

      SUBROUTINE ADVANCE(N)
      IMPLICIT NONE
      INCLUDE 'ebm.inc'
      INTEGER N, I, J
      DOUBLE PRECISION FLUX(NX,NY), SEASON, SUN, ALBEDO, VAPOUR, EMIT
      DOUBLE PRECISION AROUND, CAPAC, NOISE

      SEASON = -COS(2*PI*N*DT/(365*86400D0))
      DO 20 J = 1, NY
        SUN = 340*(1.24D0 - 0.72D0*SIN(PHI(J))**2
     &             + 0.8D0*SEASON*SIN(PHI(J)))
        DO 10 I = 1, NX
C         Ice reflects more, and warm air holds more water vapour.
          ALBEDO = 0.29D0 + 0.3D0/(1 + EXP((T(I,J) + 10)/3))
          VAPOUR = EXP(17.6D0*T(I,J)/(T(I,J) + 243))
          EMIT = 208 + 2.3D0*T(I,J) - 20*VAPOUR/(VAPOUR + 4)
     &         - 5.35D0*LOG(CO2/280)
          AROUND = T(MOD(I,NX)+1,J) + T(MOD(I+NX-2,NX)+1,J)
     &           + T(I,MIN(J+1,NY)) + T(I,MAX(J-1,1))
          FLUX(I,J) = SUN*(1 - ALBEDO) - EMIT + 100*(AROUND - 4*T(I,J))
     &              + 200*NOISE()
   10   CONTINUE
   20 CONTINUE

C     A third of each circle of latitude is land, which warms quickly.
      DO 40 J = 1, NY
        DO 30 I = 1, NX
          CAPAC = 2D8
          IF (3*I .LE. NX) CAPAC = 2D7
          T(I,J) = T(I,J) + DT*FLUX(I,J)/CAPAC
   30   CONTINUE
   40 CONTINUE
      END

C     The weather: uniform between -0.5 and 0.5.
      DOUBLE PRECISION FUNCTION NOISE()
      IMPLICIT NONE
      INCLUDE 'ebm.inc'
      INTEGER*8 STATE
      SAVE STATE
      DATA STATE /0/
      IF (STATE .EQ. 0) STATE = ISEED
      STATE = MOD(STATE*48271, 2147483647_8)
      NOISE = STATE/2147483647D0 - 0.5D0
      END

      SUBROUTINE OPENNC
      IMPLICIT NONE
      INCLUDE 'ebm.inc'
      INCLUDE 'netcdf.inc'
      INTEGER DIMS(1)
      CALL CHECK(NF_CREATE('ebm.nc', NF_CLOBBER, NCID))
      CALL CHECK(NF_DEF_DIM(NCID, 'day', NF_UNLIMITED, DIMS(1)))
      CALL CHECK(NF_DEF_VAR(NCID, 'day', NF_DOUBLE, 1, DIMS, IDDAY))
      CALL CHECK(NF_DEF_VAR(NCID, 'tas', NF_DOUBLE, 1, DIMS, IDTAS))
      CALL CHECK(NF_PUT_ATT_TEXT(NCID, IDTAS, 'units', 4, 'degC'))
      CALL CHECK(NF_ENDDEF(NCID))
      END

C     Adds the global mean temperature to the time series.
      SUBROUTINE RECORD(N)
      IMPLICIT NONE
      INCLUDE 'ebm.inc'
      INCLUDE 'netcdf.inc'
      INTEGER N, NREC(1)
      DOUBLE PRECISION DAY, TAS
      DAY = N*DT/86400
      TAS = SUM(SUM(T, 1)*COS(PHI))/(NX*SUM(COS(PHI)))
      NREC(1) = N/NSAVE
      CALL CHECK(NF_PUT_VAR1_DOUBLE(NCID, IDDAY, NREC, DAY))
      CALL CHECK(NF_PUT_VAR1_DOUBLE(NCID, IDTAS, NREC, TAS))
      WRITE (*, '(A, F8.1, F10.4, A)') 'day', DAY, TAS, ' degC'
      END

      SUBROUTINE CLOSNC
      IMPLICIT NONE
      INCLUDE 'ebm.inc'
      INCLUDE 'netcdf.inc'
      CALL CHECK(NF_CLOSE(NCID))
      END

      SUBROUTINE CHECK(STATUS)
      IMPLICIT NONE
      INCLUDE 'netcdf.inc'
      INTEGER STATUS
      IF (STATUS .NE. NF_NOERR) ERROR STOP NF_STRERROR(STATUS)
      END
